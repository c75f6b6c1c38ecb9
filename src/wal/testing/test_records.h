#pragma once

#include <random>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "wal/record/encoder.h"

// Bodies of synthetic WAL records, for Encoder::add_record.
namespace baton::wal {

template <class Data>
std::string encode_struct(const Data& main_data) {
  return encode_main_data(view_bytes(main_data));
}

/// References each of `blocks`, with ids from 0 and without data or images.
std::string encode_block_references(const std::vector<PageKey>& blocks, std::string_view main_data = {});

/// Returns a whole record, as a kRecord version holds it. Redo does not verify the checksum, which is 0.
std::string make_record(uint8_t resource_manager, uint8_t info, std::string_view body);

/// Adds a logical message that ends at `end_lsn`, a record end at least two WAL pages ahead.
void fill_log(Encoder& encoder, Lsn end_lsn);

/// Overwrites one to three bytes after the header of `record`.
void mutate_record(std::string& record, std::mt19937_64& random);

}  // namespace baton::wal
