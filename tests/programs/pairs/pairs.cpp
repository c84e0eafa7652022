// Pairs of different bugs of one kind: `pairs KIND a|b`.
#include <stdexcept>
#include <string>
#include <vector>

static std::string kind;
static std::vector<int> pages;

static void refuse() { throw std::runtime_error("bad state"); }
static int page(int number) { return pages.at(number); }

#define BUGS \
    if (kind == "throw") refuse(); \
    if (kind == "range") page(3); \
    if (kind == "delete") { int *volatile number = new int; delete number; delete number; }

static void close_stream() { BUGS }
static void drop_index() { BUGS }

int main(int, char **words) {
    kind = words[1];
    (*words[2] == 'a' ? close_stream : drop_index)();
}
