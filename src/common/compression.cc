#include "common/compression.h"

#include <zstd.h>

#include <memory>

namespace baton {

std::string compress_bytes(std::string_view content) {
  constexpr int kCompressionLevel = 1;
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string frame(ZSTD_compressBound(content.size()), '\0');
  const size_t size_bytes = ZSTD_compressCCtx(context.get(), frame.data(), frame.size(), content.data(),
                                              content.size(), kCompressionLevel);
  BATON_CHECK(ZSTD_isError(size_bytes) == 0, "{}", ZSTD_getErrorName(size_bytes));
  frame.resize(size_bytes);
  return frame;
}

Status decompress_bytes(std::string_view frame, size_t max_size_bytes, std::string& content) {
  const uint64_t size_bytes = frame.empty() ? 0 : ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size_bytes <= max_size_bytes) {
    content.resize(size_bytes);
    if (ZSTD_decompress(content.data(), content.size(), frame.data(), frame.size()) == size_bytes)
      return OkStatus();
  }
  return make_error(StatusCode::kDataLoss, "the content is no valid zstd frame of at most {} bytes",
                    max_size_bytes);
}

}  // namespace baton
