#include "backup/wal_batch.h"
#include "common/checksum.h"
#include "common/file.h"
#include "targets.h"

namespace baton::fuzz {
namespace {

constexpr std::string_view kWal = "0123456789";

/// The input is the header's protobuf message.
bool parse_backup_batch(std::string_view input) {
  proto::WalBatchHeader header;
  if (!header.ParseFromArray(input.data(), static_cast<int>(input.size()))) return false;
  const std::string stored_header = encode_stored_message(header);
  const auto chunks =
      backup::parse_batch(fmt::format("batch-{}", stored_header.size()), stored_header + std::string(kWal));
  BATON_CHECK(chunks.ok());
  for (const backup::WalChunk& chunk : *chunks) {
    BATON_CHECK(kWal.find(chunk.wal) != std::string_view::npos);
    BATON_CHECK(chunk.is_damaged || chunk.wal.size() <= chunk.end.lsn());
  }
  return std::ranges::count(*chunks, false, &backup::WalChunk::is_damaged) > 0;
}

std::vector<std::string> make_backup_batches() {
  proto::WalBatchHeader header;
  proto::WalBatchHeader::Chunk& chunk = *header.add_chunks();
  chunk.mutable_end()->set_lsn(kWal.size());
  chunk.set_size_bytes(kWal.size());
  chunk.set_crc(compute_crc32c(kWal));
  return {header.SerializeAsString()};
}

}  // namespace

const Target kBackupBatchTarget = {parse_backup_batch, make_backup_batches};

}  // namespace baton::fuzz
