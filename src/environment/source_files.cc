#include "environment/source_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <sys/stat.h>

namespace baton::environment {
namespace {

namespace fs = std::filesystem;
using proto::Requirement;

constexpr std::string_view kLibraryPrefix = "$libdir/";

fs::path find_ignoring_case(fs::path directory, const fs::path& relative_path) {
  std::error_code error;
  for (fs::path component : relative_path) {
    if (!fs::exists(directory / component, error)) {
      for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
        if (absl::EqualsIgnoreCase(entry->path().filename().native(), component.native()))
          component = entry->path().filename();
      }
    }
    directory /= component;
  }
  return directory;
}

fs::path find_library(const fs::path& installation, const std::string& name) {
  fs::path path = name.starts_with(kLibraryPrefix)
                      ? installation / ("lib/" + name.substr(kLibraryPrefix.size()))
                      : fs::path(name);
  std::error_code error;
  if (!fs::is_regular_file(path, error)) path += ".so";
  return path;
}

/// The C library looks "de_DE.UTF-8@euro" up in its archive, and in directories with that name, with the
/// codeset "utf8" and without a codeset.
std::vector<fs::path> list_locale_files(const Resource& resource) {
  const std::string& name = resource.name;
  const size_t modifier_offset = std::min(name.find('@'), name.size());
  const size_t codeset_offset = std::min(name.find('.'), modifier_offset);
  std::string codeset = absl::AsciiStrToLower(name.substr(codeset_offset, modifier_offset - codeset_offset));
  std::erase(codeset, '-');
  const std::string language = name.substr(0, codeset_offset);
  const std::string modifier = name.substr(modifier_offset);
  const std::string& kind_name = Requirement::Kind_Name(resource.kind);
  const std::string category =
      kind_name.starts_with("LOCALE_") ? "LC" + kind_name.substr(kind_name.find('_')) : "";

  const fs::path root = "/usr/lib/locale";
  std::vector<fs::path> paths = {root, root / "locale-archive"};
  for (const std::string& variant :
       {name, fmt::format("{}{}{}", language, codeset, modifier), language + modifier})
    paths.push_back(root / variant / category);
  return paths;
}

}  // namespace

fs::path find_source_file(const fs::path& installation, const Resource& resource) {
  const std::string& name = resource.name;
  switch (resource.kind) {
    case Requirement::EXTENSION:
      return installation / ("share/extension/" + name.substr(0, name.find("--")) + ".control");
    case Requirement::LIBRARY:
      return find_library(installation, name);
    case Requirement::TIME_ZONE:
    case Requirement::TIME_ZONE_RULES:
      return find_ignoring_case(installation / "share/timezone", fs::path(name).relative_path());
    case Requirement::TIME_ZONE_ABBREVIATIONS:
      return installation / ("share/timezonesets/" + name);
    case Requirement::TEXT_SEARCH_FILE:
      return installation / ("share/tsearch_data/" + name);
    default:
      return {};
  }
}

std::string read_source_stamp(const fs::path& installation, const Resource& resource) {
  const fs::path file = find_source_file(installation, resource);
  std::vector<fs::path> paths = {file, file.parent_path()};
  if (file.empty()) {
    paths = list_locale_files(resource);
    // An upgrade of the C library or of ICU changes one of these.
    paths.insert(paths.end(), {"/etc/ld.so.cache", installation / "lib"});
  }
  std::string stamp;
  for (const fs::path& path : paths) {
    if (struct stat status = {}; stat(path.c_str(), &status) == 0) {
      stamp += fmt::format("{} {} {} {}.{}", status.st_dev, status.st_ino, status.st_size,
                           status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
    }
    stamp += ';';
  }
  return stamp;
}

}  // namespace baton::environment
