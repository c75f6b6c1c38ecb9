#pragma once

namespace baton::compute {

/// Implements kLostTransactionQuery of common/lost_transaction.h.
void init_lost_transactions();

/// A pooled backend calls this for each error that it sends.
void record_sent_error();

}  // namespace baton::compute
