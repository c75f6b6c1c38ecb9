/* insert_wal_record(resource_manager int, info int, main_data bytea), for wal_injector.py. */
#include "postgres.h"

#include "access/xlog.h"
#include "access/xloginsert.h"
#include "fmgr.h"
#include "varatt.h"

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(insert_wal_record);

Datum insert_wal_record(PG_FUNCTION_ARGS) {
  bytea* main_data = PG_GETARG_BYTEA_P(2);
  XLogBeginInsert();
  XLogRegisterData(VARDATA(main_data), VARSIZE(main_data) - VARHDRSZ);
  XLogFlush(XLogInsert(PG_GETARG_INT32(0), PG_GETARG_INT32(1)));
  PG_RETURN_VOID();
}
