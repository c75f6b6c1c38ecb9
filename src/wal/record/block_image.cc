#include <lz4.h>
#include <zstd.h>

#include "wal/page_layout.h"
#include "wal/record/byte_reader.h"
#include "wal/record/record.h"

namespace baton::wal {
namespace {

/// PostgreSQL's own format: a control byte precedes eight items, each a literal byte or a back-reference.
bool decompress_pglz(std::string_view input, std::span<char> output) {
  constexpr size_t kMinMatchSize = 3;
  constexpr size_t kExtendedMatchSize = 18;
  ByteReader reader(input);
  size_t position = 0;
  uint8_t control = 0;
  for (size_t item_index = 0; position < output.size() && !reader.has_overrun(); ++item_index) {
    if (item_index % 8 == 0) control = reader.read_value<uint8_t>();
    const auto first_byte = reader.read_value<uint8_t>();
    if ((control >> (item_index % 8) & 1) == 0) {
      output[position++] = static_cast<char>(first_byte);
      continue;
    }
    const size_t distance = (first_byte & 0xF0) << 4 | reader.read_value<uint8_t>();
    size_t match_size = (first_byte & 0x0F) + kMinMatchSize;
    if (match_size == kExtendedMatchSize) match_size += reader.read_value<uint8_t>();
    if (distance == 0 || distance > position) return false;
    for (const size_t end = std::min(position + match_size, output.size()); position < end; ++position) {
      output[position] = output[position - distance];
    }
  }
  return !reader.has_overrun() && reader.get_remaining().empty();
}

/// Returns whether the image has exactly the size of `output`.
bool decompress_image(const BlockReference& block, std::span<char> output) {
  const std::string_view input = block.image;
  if ((block.image_flags & BKPIMAGE_COMPRESS_PGLZ) != 0) return decompress_pglz(input, output);
  if ((block.image_flags & BKPIMAGE_COMPRESS_LZ4) != 0) {
    const int output_size = static_cast<int>(output.size());
    return LZ4_decompress_safe(input.data(), output.data(), static_cast<int>(input.size()), output_size) ==
           output_size;
  }
  if ((block.image_flags & BKPIMAGE_COMPRESS_ZSTD) != 0) {
    return ZSTD_decompress(output.data(), output.size(), input.data(), input.size()) == output.size();
  }
  // parse_record derives the hole size of an uncompressed image from its size.
  std::memcpy(output.data(), input.data(), output.size());
  return true;
}

}  // namespace

Status restore_image(const BlockReference& block, Lsn lsn, PageBytes page) {
  if (!decompress_image(block, page.first(kPageSize - block.hole_size))) {
    return make_error(StatusCode::kDataLoss, "cannot decompress the image of {} with image_flags={:#04x}",
                      to_string(block.key), block.image_flags);
  }
  if (block.hole_size > 0) {
    char* const hole = page.data() + block.hole_offset;
    std::memmove(hole + block.hole_size, hole, kPageSize - block.hole_offset - block.hole_size);
    std::memset(hole, 0, block.hole_size);
  }
  if (!is_page_new(page)) set_page_lsn(page, lsn);
  return OkStatus();
}

}  // namespace baton::wal
