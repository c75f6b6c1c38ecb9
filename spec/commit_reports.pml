/*
 * A proxy decides whether the last entry of writer REPLY_WRITER is committed: from the positions that the keepers
 * report, or from the history of a later term. Every later serving term must agree with that verdict.
 */

#ifndef REPLY_WRITER
#define REPLY_WRITER 1
#endif
#define R writers[REPLY_WRITER]

Replies reports;
byte report_generation;
bit is_reported_committed, is_reported_lost;

#define is_reply_held (R.phase != ELECTING && R.length > R.start && !is_reported_committed && !is_reported_lost)
#define has_entry (W.start >= R.length && W.log[R.length - 1] == REPLY_WRITER)

#ifdef WITHOUT_REPORT_LOG_TERM
#define is_in_reply_term (K.term <= R.term)
#else
#define is_in_reply_term (K.term == R.term && get_last_log_term(K.history, K.length) == R.term)
#endif
#ifdef WITHOUT_REPORT_INCARNATIONS
#define has_report_quorum is_quorum(reports.senders, report_generation)
#else
#define has_report_quorum is_complete(reports, report_generation)
#endif
#ifdef WITHOUT_COMMITTED_HISTORY
#define is_history_final (W.phase != ELECTING)
#else
#define is_history_final (W.phase == SERVING)
#endif
#ifdef WITHOUT_OWN_TERM_END
#define is_below_term_end (R.length <= W.start)
#else
#define starts_below_entry(later) (later > R.term && starts_by(writer, later, R.length - 1))
#define is_below_term_end (W.term_start[R.term] != ABSENT && !starts_below_entry(2) && !starts_below_entry(3))
#endif

proctype count_reports() {
  do
  :: d_step { is_reply_held && report_generation < stored_generation && reports.senders == 0 -> report_generation++ }
  :: d_step { is_reply_held && has_report_quorum -> is_reported_committed = 1; clear_replies(reports); report_generation = 0 }
  od
}

proctype deliver_report(byte keeper) {
  do
  :: d_step {
       is_reply_held && is_in_reply_term && K.length >= R.length && is_eligible(keeper, report_generation) &&
       is_awaited(reports, keeper, report_generation) -> add_reply(reports, keeper, report_generation)
     }
  od
}

proctype resolve_from_history(byte writer) {
  do
  :: d_step {
       is_reply_held && reports.senders == 0 && W.term > R.term && is_history_final ->
       is_reported_committed = is_below_term_end;
       is_reported_lost = !is_reported_committed
     }
  :: d_step {
       (is_reported_committed || is_reported_lost) && W.term > R.term && W.phase == SERVING ->
       assert(has_entry == is_reported_committed)
     }
  od
}
