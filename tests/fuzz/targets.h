#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace baton::fuzz {

/// One parser under test. A target computes the format's checksums itself, so that mutations reach the code
/// behind them.
struct Target {
  /// Returns whether the parser accepted `input`. Aborts if the result violates an invariant.
  bool (*parse_input)(std::string_view input);
  /// Returns inputs that the parser accepts.
  std::vector<std::string> (*make_seeds)();
};

extern const Target kRpcFrameTarget;
extern const Target kLinkBatchTarget;
extern const Target kStartupPacketTarget;
extern const Target kSessionMessageTarget;
extern const Target kJournalTarget;
extern const Target kLayerIndexTarget;
extern const Target kLayerBlockTarget;
extern const Target kManifestTarget;
extern const Target kBackupBatchTarget;
extern const Target kWalStreamTarget;
extern const Target kWalRecordTarget;
extern const Target kShardWalTarget;
extern const Target kRequestRecordTarget;
extern const Target kApiRequestTarget;
extern const Target kStatementTextTarget;

inline const std::map<std::string, const Target*> kTargets = {{"rpc_frame", &kRpcFrameTarget},
                                                              {"api_request", &kApiRequestTarget},
                                                              {"statement_text", &kStatementTextTarget},
                                                              {"link_batch", &kLinkBatchTarget},
                                                              {"startup_packet", &kStartupPacketTarget},
                                                              {"session_message", &kSessionMessageTarget},
                                                              {"journal", &kJournalTarget},
                                                              {"layer_index", &kLayerIndexTarget},
                                                              {"layer_block", &kLayerBlockTarget},
                                                              {"manifest", &kManifestTarget},
                                                              {"backup_batch", &kBackupBatchTarget},
                                                              {"wal_stream", &kWalStreamTarget},
                                                              {"wal_record", &kWalRecordTarget},
                                                              {"shard_wal", &kShardWalTarget},
                                                              {"request_record", &kRequestRecordTarget}};

/// Aborts unless `part` lies within `whole`.
void check_bounds(std::string_view part, std::string_view whole);

}  // namespace baton::fuzz
