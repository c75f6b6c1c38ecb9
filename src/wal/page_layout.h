#pragma once

#include <algorithm>

#include "common/bytes.h"
#include "wal/postgres_headers.h"
#include "wal/record/record.h"

// The header of a relation page. The page may have any alignment.
namespace baton::wal {

template <class Value>
void store_value(char* destination, const Value& value) {
  std::memcpy(destination, &value, sizeof(value));
}

inline bool is_page_new(PageBytes page) {
  return load_value<LocationIndex>(page.data() + offsetof(PageHeaderData, pd_upper)) == 0;
}

inline void set_page_lsn(PageBytes page, Lsn lsn) {
  store_value(page.data(),
              PageXLogRecPtr{static_cast<uint32_t>(lsn.value >> 32), static_cast<uint32_t>(lsn.value)});
}

/// Makes `page` an empty page. `special_size` is a multiple of 8.
inline void initialize_page(PageBytes page, uint16_t special_size = 0) {
  std::ranges::fill(page, 0);
  PageHeaderData header{};
  header.pd_lower = SizeOfPageHeaderData;
  header.pd_upper = header.pd_special = kPageSize - special_size;
  header.pd_pagesize_version = kPageSize | PG_PAGE_LAYOUT_VERSION;
  std::memcpy(page.data(), &header, SizeOfPageHeaderData);
}

}  // namespace baton::wal
