#pragma once

namespace baton::compute {

/// Implements kLostTransactionQuery of common/lost_transaction.h.
void init_lost_transactions();

}  // namespace baton::compute
