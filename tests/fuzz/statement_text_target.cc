// The text of a tenant's statements, which an agent normalizes.

#include "agent/usage/statement_text.h"
#include "common/status.h"
#include "targets.h"

namespace baton::fuzz {
namespace {

/// A text that ends in a constant, as one with an unterminated string does, counts as refused.
bool parse_statement_text(std::string_view input) {
  const std::string text = agent::normalize_statement(input, /*is_complete=*/true);
  BATON_CHECK(text.size() <= input.size());
  BATON_CHECK(text.starts_with(agent::normalize_statement(input, /*is_complete=*/false)));
  return !text.ends_with('?');
}

std::vector<std::string> make_statement_texts() {
  return {"SELECT \"a\", 'b''c', $d$e$d$, $1 /* f /* g */ */ FROM h -- i\nWHERE j IN (1, -2.5)"};
}

}  // namespace

const Target kStatementTextTarget = {parse_statement_text, make_statement_texts};

}  // namespace baton::fuzz
