#include <bits/stdc++.h>
using namespace std;
int T,N; vector<vector<int>> acc; vector<vector<uint32_t>> pres; int R;
int bk(int a){ return a<4?a:min(15,(int)(2*log2(a))); }
int main(int,char**v){ FILE*f=fopen(v[1],"r"); uint32_t r[6]; map<uint64_t,int> id; vector<array<uint32_t,6>> all;
 while(fread(r,24,1,f)==1){ all.push_back({r[0],r[1],r[2],r[3],r[4],r[5]}); id[(uint64_t)r[1]<<32|r[2]]; }
 for(auto&[k,x]:id)x=R++; N=R*32; T=all.back()[0]+1; acc.resize(T); pres.assign(T,vector<uint32_t>(R));
 for(auto&a:all){int g=id[(uint64_t)a[1]<<32|a[2]]; pres[a[0]][g]=a[3]; for(int c=0;c<32;c++) if((a[4]&a[3])>>c&1) acc[a[0]].push_back(g*32+c);}
 int peak=0; for(auto&p:pres){int n=0;for(auto x:p)n+=popcount(x);peak=max(peak,n);} int lim=peak/1.2-1600;
 printf("ticks %d peak %d MB\n",T,peak/16);
 vector<vector<int>> uses(N); for(int t=0;t<T;t++)for(int c:acc[t])uses[c].push_back(t);
 for(string p:{"belady","lru","random","rest","rest-obs","git","git-obs","git2","git2-obs","lfu"}){
  bool obs=p.ends_with("-obs"); string q=obs?p.substr(0,p.size()-4):p;
  vector<char> st(N),bit(N); vector<int> last(N),iv(N),iv2(N),ptr(N),cl(R),wait(R,5); vector<float> fr(N); long miss=0,mreg=0; mt19937 g(1);
  const int K=16*17; static float ex[K][16],hi[K][16],G[K][16]; memset(ex,0,sizeof ex); memset(hi,0,sizeof hi);
  auto cls=[&](int c){ return q=="git2"? bk(iv[c])/2*17+ (iv2[c]?1+bk(iv2[c])/3:0) : bk(iv[c]); };
  for(int t=0;t<T;t++){ vector<char> now(N),ret(R); for(int c:acc[t])now[c]=1; int res=0;
   for(int k=0;k<K;k++)for(int a=0;a<16;a++)ex[k][a]*=.95,hi[k][a]*=.95;
   for(int c=0;c<N;c++){ if(!(pres[t][c/32]>>(c%32)&1)){st[c]=0;continue;}
    if(!st[c]){st[c]=1;last[c]=t;iv[c]=iv2[c]=0;bit[c]=1;fr[c]=0;}
    else { int a=t-last[c]; if(!bit[c]){ ex[cls(c)][bk(a)]++; if(now[c]){ hi[cls(c)][bk(a)]++; iv2[c]=iv[c]; iv[c]=a; last[c]=t; bit[c]=1; if(st[c]==2){miss++;ret[c/32]=1;st[c]=1;} } } }
    fr[c]=fr[c]*.99+now[c]; res+=st[c]==1; }
   for(int x=0;x<R;x++){ mreg+=ret[x]; if(ret[x])wait[x]=0; if(!obs||t-cl[x]>=wait[x]){ bool any=0; for(int c=x*32;c<x*32+32;c++) if(bit[c]){ any=1; bit[c]=0; if(obs&&t-last[c]>iv[c]/2&&t>last[c]){last[c]=t;iv[c]=0;} } if(any){cl[x]=t; wait[x]=wait[x]==0?1:min(20,wait[x]*5);} } }
   if(res<=lim)continue;
   if(q[0]=='g') for(int k=0;k<K;k++)for(int a=0;a<16;a++){ double s=1,P=0,E=0,best=0; int a0=a<4?a:ceil(pow(2,a/2.)); for(int d=0;d<60;d++){ int b=bk(a0+d); double h=(hi[k][b]+5./(2*(a0+d)+2))/(ex[k][b]+5); P+=s*h;E+=s;s*=1-h; if(d>=3)best=max(best,P/E);} G[k][a]=best; }
   vector<pair<float,int>> cand; for(int c=0;c<N;c++) if(st[c]==1){ float a=t-last[c]+.5,i=iv[c],w;
    if(q=="belady"){ auto&u=uses[c]; while(ptr[c]<u.size()&&u[ptr[c]]<=t)ptr[c]++; w=ptr[c]<u.size()?u[ptr[c]]:1e6; }
    else if(q=="lru")w=a; else if(q=="random")w=g()%100000; else if(q=="lfu")w=-fr[c];
    else if(q=="rest") w=a<i?i-a+a/4:2*(a-i)+i/4; else w=-G[cls(c)][bk(t+1-last[c])]+1e-7*a;
    if(bit[c])w=-1e9; cand.push_back({-w,c}); }
   nth_element(cand.begin(),cand.begin()+(res-lim),cand.end()); for(int k=0;k<res-lim;k++)st[cand[k].second]=2,bit[cand[k].second]=0; }
  printf("%s %ld MB %ld reg; ",p.c_str(),miss/16,mreg); fflush(stdout);} puts("");}
