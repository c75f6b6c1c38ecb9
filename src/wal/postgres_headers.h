#pragma once

// PostgreSQL's definitions of record, page and control file layouts. Private to this directory. The library
// does not link the server, so only types, macros and self-contained inline functions may be used.

// c.h redefines names that this header declares.
#include <libintl.h>

// clang-format off
extern "C" {
#include "postgres.h"

#include "access/brin_xlog.h"
#include "access/clog.h"
#include "access/ginxlog.h"
#include "access/gistxlog.h"
#include "access/hash_xlog.h"
#include "access/heapam_xlog.h"
#include "access/htup_details.h"
#include "access/multixact.h"
#include "access/nbtree.h"
#include "access/nbtxlog.h"
#include "access/slru.h"
#include "access/spgxlog.h"
#include "access/visibilitymapdefs.h"
#include "access/xact.h"
#include "access/xlog_internal.h"
#include "access/xlogrecord.h"
#include "catalog/catversion.h"
#include "catalog/pg_control.h"
#include "catalog/pg_tablespace_d.h"
#include "catalog/storage_xlog.h"
#include "commands/dbcommands_xlog.h"
#include "commands/sequence.h"
#include "commands/tablespace.h"
#include "common/relpath.h"
#include "replication/message.h"
#include "replication/origin.h"
#include "storage/bufpage.h"
#include "storage/fsm_internals.h"
#include "storage/standbydefs.h"
#include "utils/relmapper.h"
}
// clang-format on

// These macros would rename identifiers in C++ headers that are included later.
#undef dgettext
#undef dngettext
#undef fprintf
#undef gettext
#undef ngettext
#undef printf
#undef qsort
#undef snprintf
#undef sprintf
#undef strerror
#undef strerror_r
#undef vfprintf
#undef vprintf
#undef vsnprintf
#undef vsprintf
#undef FATAL
#undef IsPowerOf2
#undef Max
#undef Min
