#pragma once

// Include this file after every C++ and Baton header: PostgreSQL defines macros with common names.
// Further PostgreSQL headers follow it, inside `extern "C" {}`.
//
// ereport(ERROR) unwinds with longjmp. No frame that it can unwind may own an object with a destructor.

#include <utility>

// PostgreSQL's macros increment volatile counters.
#pragma clang diagnostic ignored "-Wdeprecated-volatile"

extern "C" {
// clang-format off
#include "postgres.h"
// clang-format on
#include "access/xlog.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "storage/ipc.h"
#include "storage/latch.h"
#include "storage/lwlock.h"
#include "storage/shmem.h"
#include "utils/guc.h"
#include "utils/wait_event.h"
}

// PostgreSQL's definition uses a builtin that exists only in C.
#undef LSN_FORMAT_ARGS
#define LSN_FORMAT_ARGS(lsn) static_cast<uint32>((lsn) >> 32), static_cast<uint32>(lsn)
