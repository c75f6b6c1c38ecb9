file(GLOB sources CONFIGURE_DEPENDS *.cc cold/*.cc journal/*.cc recovery/*.cc serving/*.cc store/*.cc)
baton_add_library(keeper SOURCES ${sources} DEPENDS baton_consensus baton_log_client baton_node
                  TEST_DEPENDS baton_keeper_testing)

file(GLOB testing_sources CONFIGURE_DEPENDS testing/*.cc)
baton_add_library(keeper_testing SOURCES ${testing_sources} DEPENDS baton_keeper GTest::gmock)
