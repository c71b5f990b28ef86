tessera_library(unpack tessera_base Boost::iostreams)
