#include "compute/spec.h"
#include "compute/storage/storage.h"

#include "compute/postgres_api.h"

extern "C" {

PG_MODULE_MAGIC;

// CREATE EXTENSION also loads this library into servers that are no computes, which stay unmodified.
void _PG_init() {  // NOLINT(bugprone-reserved-identifier): PostgreSQL prescribes the name.
  if (!process_shared_preload_libraries_in_progress) return;
  baton::compute::load_spec();
  baton::compute::init_storage();
}

}  // extern "C"
