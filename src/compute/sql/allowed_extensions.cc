#include "compute/sql/allowed_extensions.h"

#include "compute/postgres_api.h"

extern "C" {
#include "commands/extension.h"
#include "utils/varlena.h"
}

namespace baton::compute {
namespace {

char* allowed_extensions = nullptr;

bool check_extension_list(char** value, void** /*extra*/, GucSource /*source*/) {
  char* text = pstrdup(*value);
  List* names = NIL;
  const bool is_valid = SplitIdentifierString(text, ',', &names);
  list_free(names);
  pfree(text);
  if (!is_valid) GUC_check_errdetail("The value must be a comma-separated list of extension names.");
  return is_valid;
}

bool is_extension_allowed(const char* name) {
  List* names = NIL;
  if (!SplitIdentifierString(pstrdup(allowed_extensions), ',', &names)) return false;
  for (int index = 0; index < list_length(names); ++index) {
    if (strcmp(static_cast<const char*>(list_nth(names, index)), name) == 0) return true;
  }
  return false;
}

}  // namespace

void init_allowed_extensions() {
  DefineCustomStringVariable(
      "baton.allowed_extensions", "Further extensions that need no superuser to be created.", nullptr,
      &allowed_extensions, "", PGC_SIGHUP, GUC_LIST_INPUT, check_extension_list, nullptr, nullptr);
  trusted_extension_hook = is_extension_allowed;
}

}  // namespace baton::compute
