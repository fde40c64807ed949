#include <sys/wait.h>
#include <thread>
#include <cstdio>
#include <map>
#include "container/advice.h"
#include "container/range.h"
#include "base/clock.h"
#include "os/pidfd.h"
#include "policy/eviction/page_tables.h"
using namespace spillway; using namespace spillway::policy;
void kids(pid_t p, std::vector<pid_t>& all){ all.push_back(p); std::error_code e; for(auto& t: std::filesystem::directory_iterator("/proc/"+std::to_string(p)+"/task",e)){ FILE*f=fopen((t.path()/"children").c_str(),"r"); if(!f)continue; int c; while(fscanf(f,"%d",&c)==1)kids(c,all); fclose(f);} }
int main(int, char** v){ FILE* o=fopen(v[1],"w"); pid_t c=fork(); if(!c){execv(v[2],v+2);} auto t=*PageTables::open();
 for(uint32_t tick=0; waitpid(c,0,WNOHANG)==0; ++tick){ auto due=std::chrono::steady_clock::now()+std::chrono::milliseconds(150); std::vector<pid_t> all; kids(c,all);
  for(pid_t p:all){ auto h=open_pidfd(p); if(!h)continue; uintptr_t from=0,to=0; auto flush=[&]{ if(to>from)advise(*h,Range{from,to},MADV_COLD); from=to=0;};
   for(auto& s:t.list(Pagemap(p))){ auto x=t.read(s).sample; uint32_t r[6]={tick,(uint32_t)p,(uint32_t)(s.start>>21),chunks_with(x.dirty),chunks_with(x.accessed),count_pages(x.accessed)}; if(r[3])fwrite(r,sizeof r,1,o);
     if(r[4]&&r[3]){ if(s.start!=to||to-from>=(16<<20)){flush();from=s.start;} to=s.start+kRegionBytes; } } flush(); }
  std::this_thread::sleep_until(due);} fclose(o);}
