#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <vector>

#include "common/background_rate.h"
#include "keeper/serving/congestion_tracker.h"
#include "keeper/store/wal_reader.h"

namespace baton::keeper {

/// Serves WAL: committed WAL to readers, with long polls, and durable WAL to peers.
class ReadServer {
 public:
  ReadServer(Environment& environment, LogStore& store, WalReader& reader,
             const BackgroundRate& background_rate, const CongestionTracker& congestion)
      : environment_(environment),
        store_(store),
        reader_(reader),
        background_rate_(background_rate),
        congestion_(congestion) {}

  void read_wal(Log& log, const proto::ReadWalRequest& request,
                PayloadReplyHandler<proto::ReadWalReply> handler);
  void fetch_wal(Log& log, const proto::FetchWalRequest& request,
                 PayloadReplyHandler<proto::FetchWalReply> handler);

  /// Answers the long polls that the log's readable_lsn has passed.
  void serve_waiting_reads(Log& log);
  void tick();

 private:
  struct Read {
    proto::ReadWalRequest request;
    PayloadReplyHandler<proto::ReadWalReply> handler;
    TimePoint deadline;
  };
  /// Successive reads of one reader fall into the same object.
  struct CachedObject {
    TimelineId timeline;
    Lsn start_lsn;
    std::string wal;
    TimePoint expiry_time;
  };

  [[nodiscard]] proto::ReadWalReply make_reply(const Log& log) const;
  /// Also describes the terms of a payload that ends at `end_lsn`.
  [[nodiscard]] proto::ReadWalReply make_reply(const Log& log, const proto::ReadWalRequest& request,
                                               Lsn end_lsn) const;
  void serve_read(Log& log, Read read);
  void read_archive(Log& log, Read read);
  void serve_reads_if(Log& log, const std::function<bool(const Read&)>& is_due);
  /// Reserves a slot for a read that runs in the background.
  Status begin_background_read();

  Environment& environment_;
  LogStore& store_;
  WalReader& reader_;
  const BackgroundRate& background_rate_;
  const CongestionTracker& congestion_;
  absl::btree_map<TimelineId, std::vector<Read>> waiting_reads_;
  TimePoint earliest_deadline_ = TimePoint::max();
  std::deque<CachedObject> cached_objects_;
  size_t background_read_count_ = 0;
};

}  // namespace baton::keeper
