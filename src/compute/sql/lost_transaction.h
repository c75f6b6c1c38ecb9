#pragma once

#include <cstdint>

namespace baton::compute {

/// Implements kLostTransactionQuery of common/lost_transaction.h.
void init_lost_transactions();

/// Returns the value for kTransactionModeKey. It is 0 outside a transaction block, and in a lost transaction
/// whose mode is unknown.
uint8_t get_transaction_mode();
/// Sets the mode that kLostTransactionQuery gives its transaction. With 0, AND CHAIN ends the session.
void set_lost_transaction_mode(uint8_t mode);

/// A pooled backend calls these for each such message.
void record_sent_error();
void record_sent_ready_for_query();
/// Records which messages the error of a lost transaction's COMMIT skips. A skipped Query ends the session.
void check_received_message(char type);
/// Call it before a Sync is executed. Ends the failed block unless that error may have skipped a BEGIN.
void finish_failed_commit();

}  // namespace baton::compute
