#pragma once

#include "wal/record/record.h"
#include "wal/version.h"

// Redo of the common records without a redo process. Every result equals PostgreSQL's byte for byte, and no
// record or page content can cause an access outside the page.
namespace baton::wal {

/// Returns whether apply_native_record supports `record`, a WAL record.
bool has_native_redo(std::string_view record);

/// Applies `version`, a record with native redo, to the page of `key`. After an error `page` is undefined.
Status apply_native_record(const PageKey& key, const Version& version, PageBytes page);

}  // namespace baton::wal
