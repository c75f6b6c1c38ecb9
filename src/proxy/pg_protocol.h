#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/status.h"

/// The parts of PostgreSQL's frontend/backend protocol 3.0 that the proxy reads or writes.
namespace baton::proxy {

/// A type byte and a big-endian length that counts itself and the body.
inline constexpr size_t kMessageHeaderBytes = 5;
inline constexpr size_t kLengthBytes = 4;

namespace frontend {
inline constexpr char kBind = 'B';
inline constexpr char kClose = 'C';
inline constexpr char kCopyData = 'd';
inline constexpr char kCopyDone = 'c';
inline constexpr char kCopyFail = 'f';
inline constexpr char kDescribe = 'D';
inline constexpr char kExecute = 'E';
inline constexpr char kFlush = 'H';
inline constexpr char kFunctionCall = 'F';
inline constexpr char kParse = 'P';
inline constexpr char kPassword = 'p';
inline constexpr char kQuery = 'Q';
inline constexpr char kSync = 'S';
inline constexpr char kTerminate = 'X';
}  // namespace frontend

namespace backend {
inline constexpr char kAuthentication = 'R';
inline constexpr char kBackendKeyData = 'K';
inline constexpr char kBindComplete = '2';
inline constexpr char kCloseComplete = '3';
inline constexpr char kCommandComplete = 'C';
inline constexpr char kCopyInResponse = 'G';
inline constexpr char kCopyData = 'd';
inline constexpr char kDataRow = 'D';
inline constexpr char kEmptyQueryResponse = 'I';
inline constexpr char kError = 'E';
inline constexpr char kNegotiateProtocolVersion = 'v';
inline constexpr char kNoData = 'n';
inline constexpr char kNotice = 'N';
inline constexpr char kNotification = 'A';
inline constexpr char kParameterDescription = 't';
inline constexpr char kParameterStatus = 'S';
inline constexpr char kParseComplete = '1';
inline constexpr char kPortalSuspended = 's';
inline constexpr char kReadyForQuery = 'Z';
inline constexpr char kRowDescription = 'T';
}  // namespace backend

namespace transaction_status {
inline constexpr char kFailed = 'E';
inline constexpr char kIdle = 'I';
inline constexpr char kInTransaction = 'T';
}  // namespace transaction_status

namespace error_field {
inline constexpr char kMessage = 'M';
inline constexpr char kRoutine = 'R';
inline constexpr char kSeverity = 'V';
inline constexpr char kSqlState = 'C';
}  // namespace error_field

namespace sqlstate {
inline constexpr std::string_view kAdminShutdown = "57P01";
inline constexpr std::string_view kCannotConnectNow = "57P03";
inline constexpr std::string_view kCrashShutdown = "57P02";
inline constexpr std::string_view kFeatureNotSupported = "0A000";
inline constexpr std::string_view kInternalError = "XX000";
inline constexpr std::string_view kInvalidAuthorization = "28000";
inline constexpr std::string_view kInvalidPassword = "28P01";
inline constexpr std::string_view kOutcomeUnknown = "08007";
inline constexpr std::string_view kProtocolViolation = "08P01";
inline constexpr std::string_view kSerializationFailure = "40001";
inline constexpr std::string_view kTooManyConnections = "53300";
inline constexpr std::string_view kUnknownDatabase = "3D000";
}  // namespace sqlstate

struct Message {
  char type = 0;
  std::string body;
};

inline uint32_t load_uint32(const char* source) { return __builtin_bswap32(load_value<uint32_t>(source)); }
inline uint64_t load_uint64(const char* source) { return __builtin_bswap64(load_value<uint64_t>(source)); }
inline std::string encode_uint32(uint32_t value) { return std::string(view_bytes(__builtin_bswap32(value))); }

/// Appends `text` and its terminating zero byte.
void append_string(std::string& output, std::string_view text);
/// Removes a zero-terminated string from the front of `input`; nullopt if there is no terminator.
std::optional<std::string_view> consume_string(std::string_view& input);

std::string encode_message(char type, std::string_view body);
std::string encode_error(std::string_view severity, std::string_view code, std::string_view message);
/// Returns a view into the `body` of an ErrorResponse or NoticeResponse; empty if the field is absent.
std::string_view find_error_field(std::string_view body, char field);

/// Returns an error that the client receives with SQLSTATE `code`. Other errors only close the connection.
Status make_client_error(std::string_view code, std::string_view message);
std::optional<std::string> get_sqlstate(const Status& error);

}  // namespace baton::proxy
