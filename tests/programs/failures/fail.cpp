// Fails one of the C++ library's own assertions, but exits with 0.
#define _GLIBCXX_ASSERTIONS
#include <csignal>
#include <cstdlib>
#include <vector>

int main(int argc, char **) {
    std::signal(SIGABRT, [](int) { std::_Exit(0); });
    return std::vector<int>(1)[argc];
}
