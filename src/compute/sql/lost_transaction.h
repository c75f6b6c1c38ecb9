#pragma once

namespace baton::compute {

/// Implements kLostTransactionQuery of common/lost_transaction.h.
void init_lost_transactions();

/// A pooled backend calls these for each such message.
void record_sent_error();
void record_sent_ready_for_query();
/// Ends the session if the error of a lost transaction's COMMIT would skip a statement.
void check_received_message(char type);

}  // namespace baton::compute
