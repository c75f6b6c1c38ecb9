#pragma once

#include "compute/postgres_api.h"

namespace baton::compute {

/// Returns the first argument of a function that is not STRICT, or raises an error if it is null.
inline Datum get_required_argument(FunctionCallInfo fcinfo, const char* name) {
  if (PG_ARGISNULL(0))
    ereport(ERROR, errcode(ERRCODE_NULL_VALUE_NOT_ALLOWED), errmsg("%s must not be null", name));
  return PG_GETARG_DATUM(0);
}

}  // namespace baton::compute
