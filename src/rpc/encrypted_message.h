#pragma once

#include <google/protobuf/message.h>

#include "rpc/credential.h"

/// Stored messages that only holders of a cluster secret can read: a header line, then encrypt_bytes' output.
namespace baton::rpc {

struct EncryptedFormat {
  /// Names the format and its version.
  std::string_view header;
  /// As in ClusterSecret::derive_secret.
  std::string_view purpose;
};

std::string encrypt_message(EncryptedFormat format, const ClusterSecret& secret,
                            const google::protobuf::Message& message);

/// Returns the index of the secret that `content` was encrypted with, or DataLoss.
StatusOr<size_t> decrypt_message(EncryptedFormat format, const std::vector<ClusterSecret>& secrets,
                                 std::string_view content, google::protobuf::Message& message);

}  // namespace baton::rpc
