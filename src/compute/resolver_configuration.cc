#include "compute/resolver_configuration.h"

#include <fcntl.h>
#include <pthread.h>
#include <resolv.h>

#include "common/file.h"

namespace baton::compute {
namespace {

void load_resolver_configuration() {
  if (FileDescriptor(open(_PATH_RESCONF, O_RDONLY | O_CLOEXEC)).is_open()) res_init();
  _res.options |= RES_NORELOAD;
}

}  // namespace

void retain_resolver_configuration() {
  load_resolver_configuration();
  pthread_atfork(load_resolver_configuration, nullptr, nullptr);
}

}  // namespace baton::compute
