#include "top/table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"

namespace spillway::top {
namespace {

constexpr size_t kWidestCell = 48;
constexpr std::string_view kElision = "..";
constexpr size_t kLinesBesideRows = 3;  // The blank one, the heading, and the count of the rest.

// Names come from other hosts, and must not be able to steer the terminal.
std::string fit_for_a_cell(std::string_view text) {
  std::string result(text);
  // Both ends are kept, since pods of one job differ only at the end of their names.
  if (result.size() > kWidestCell) {
    result.replace(kWidestCell / 2, result.size() - kWidestCell + kElision.size(), kElision);
  }
  return printable(std::move(result));
}

}  // namespace

void Table::render(size_t room, std::vector<Line>& lines) && {
  const size_t count = rows_.size();
  if (count == 0 || room < kLinesBesideRows) {
    return;
  }
  std::ranges::stable_sort(rows_, std::greater(),
                           [](const Row& row) { return std::pair(row.tone, row.weight); });
  const size_t shown = room < height() ? room - kLinesBesideRows : count;
  rows_.resize(shown);
  Row& heading = *rows_.insert(rows_.begin(), {.tone = Tone::kHeading});
  std::ranges::transform(columns_, std::back_inserter(heading.cells), &Column::heading);

  std::vector<size_t> widths(columns_.size());
  for (Row& row : rows_) {
    for (size_t i = 0; i < row.cells.size(); ++i) {
      row.cells[i] = fit_for_a_cell(row.cells[i]);
      widths[i] = std::max(widths[i], row.cells[i].size());
    }
  }
  lines.emplace_back();
  for (const Row& row : rows_) {
    std::string text;
    for (size_t i = 0; i < row.cells.size(); ++i) {
      text += columns_[i].align == Align::kLeft ? fmt::format("{:<{}}  ", row.cells[i], widths[i])
                                                : fmt::format("{:>{}}  ", row.cells[i], widths[i]);
    }
    lines.push_back({text.substr(0, text.find_last_not_of(' ') + 1), row.tone});
  }
  if (shown < count) {
    lines.push_back({fmt::format("and {} more", count - shown)});
  }
}

}  // namespace spillway::top
